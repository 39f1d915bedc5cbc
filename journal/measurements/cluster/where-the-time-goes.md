# Where does the main job's time go on 200 machines?

## Question

With one node on each of 200 machines, and more rows than memory, which phase and which resource keep the main job from the hardware's limit?

One machine cannot tell: its nodes share the processors and the disk, and a batch that waits for the slowest of about 79 machines has no slow machine to wait for. The same run records a history under faults, which has not been checked above 24 nodes since 0.3.0.
