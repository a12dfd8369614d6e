# What only 100 machines could say

[The first Fleet](fleet.md) tells how 1,000 peers came to work at all. This file has each later borrowing of machines: the question, written beforehand, and the answer.

## 1. Are the stalls gone at 1,000 peers?

On one machine, 100 peers now get through an exodus, sleepers and storms in 0.9 to 1.3 times calm. That bed has one departure a second and no trunk. The Fleet has nine a second, and 1,000 peers
need over 400 GB of memory. So: does the new commit hold there, what does renewing copies cost on a full trunk, and where do the machines' 25 CPU seconds a GB go?
