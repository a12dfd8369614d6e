# Sealing frames in a JVM that lives a few seconds

The JDK's AES-GCM runs at gigabytes a second once C2 has compiled its callers, and in plain Java until then. Compilation is triggered by counts, and a few large frames don't count for much. A task process may do only a few seconds of work, so what matters is the whole cost from a cold start.

Each row is a new JVM (Temurin 25, `ActiveProcessorCount=2`, a shared EPYC VM) that seals and opens 1,600 frames of 100 kB. CPU time includes loading the provider and compiling. One or two runs each.

| Option | First 20 MB, seal / open, MB/s | Later, MB/s | CPU, ms |
|---|---|---|---|
| JDK, as it comes (`92e6a05`) | 33 / 35 | 3,300 | 2,150 |
| JDK, after 3,000 round trips of 32 bytes | 416 / 428 | 1,900 | 820 to 890 |
| JDK, after 6,000 of 16 bytes | 245 / 248 | 1,800 | 1,080 |
| JDK, after 3,000 of 8 kB | 1,917 / 1,897 | 1,800 | 1,270 |
| JDK, `CompileThresholdScaling` 0.01 for its provider | 229 / 375 | 1,600 / 3,400 | 840 |
| Conscrypt 2.9.0, arrays the size of the frame | 908 / 2,596 | 3,300 | 410 to 440 |
| Conscrypt, the same frames within 4 MB arrays | 131 / 145 | 150 | 2,490 |
| **Conscrypt, copied through direct buffers** (`ee7f1d9`) | 917 / 2,377 | 3,000 to 3,500 | 430 |

A warm-up was the expected fix. It still costs twice what Conscrypt does, and most warm-ups left the cipher at little over half the speed that it reaches unaided.

The row with large arrays is the trap: Conscrypt's time grows with the array that it is handed, not with the range, as it would if JNI copied all of it. Callers decode into buffers of many megabytes, so the obvious use would have been slower than the JDK's worst case. Two extra copies through direct buffers cost nothing that shows.

The price is a native library, with none for Windows on Arm; there the JDK's provider is used. A test opens a frame with the JDK's cipher, so both read the same bytes. Smaller `update` calls were not tried.
