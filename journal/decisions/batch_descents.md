# The engine's cost for each row change

**Problem.** On separate machines the engine took 21% of the writer's cores, the largest part of the session loops.
In a local profile with 2,048 connections, half of that was the descents of a transaction's announced keys.
