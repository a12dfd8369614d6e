# The largest job, on 1,000 peers

## The question

Under 0.6.0, `run risk --maps 200000 --reducers 4000` left 1,000 healthy peers with no working coordinator, and couldn't be cancelled. The chain's first links repeat on three PCs, and are mended.
Its later ones need 1,000 sessions on one leader: relisting, unsent bytes, and a successor that lists every run. One machine of 32 cores holds about 100 peers.

So, on the Fleet: does that job commit the right answer, with no live peer declared away, and through a killed leader? Does a cancel in its last maps take under 5 s? Is the calm job slower than 0.6.0's on the same machines?
