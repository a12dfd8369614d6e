# Where the manual disagreed with itself

A model that listed the manual's promises found sixteen disagreements. Where one was about data or answers, the system changed.

| About | Settled |
|---|---|
| What a recovery brings back; when a client is told | In the system: a name is synced on a majority of the seats and three PCs in all, with no timer |
| The wait before a map runs again | In the system: two minutes of silence, or a goodbye from every holder |
| Whether one user's job can reach another's files | In the system: it can't |
| Unread input | The fourth exception is a setting that the job gives to turn the check off. Both pages name it |
| An exact combiner | Both pages ask for it. No system can make an inexact one give a full run's answer |
| Random maps | They are allowed, and the simulator checks them. A seed is only for getting the same answer twice |
| The trash | What `rm` removes stays 3 days. Of a name's replaced outputs only two stay, and both pages say so. Keeping all was weighed and not built: a job of 400 parts that runs each minute would add 780 MB to every seat |
| Resuming a put | Nothing of it was acknowledged, so it gives way on full disks. Both pages say so |
| TLS, reads without a majority, `ls` types, disk use, large gzip files, what a night maps, `local down`, version numbers | The words were wrong, and were changed |
