# The client's machine: generator and proxy

**Problem.** In the main job the proxy took 3.5 to 5.5 µs for each row change and the generator 4, against the writer's 6. A client machine whose host withheld three of
its eight cores [was the bottleneck](where_the_time_goes.md). Replies were also 30 of the 320 bytes that the writer sent for each row change, on a saturated link.
