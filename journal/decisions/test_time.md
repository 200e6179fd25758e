# The time that scripts/test takes

`scripts/test` has to finish within 90 minutes on two cores. clang-tidy alone would have used half of that.

## clang-tidy

One source file took 17 to 19 s of CPU, whatever its length (three files, with `--enable-check-profile`), which
extrapolates to about 90 minutes for 315 files. Parsing took 3 s of that. The rest is the checks matching declarations
in library headers, whose findings are then discarded. No check took more than a fifth of the time.

| Option | CPU time | Outcome |
|---|---|---|
| One translation unit for each source | About 90 min, extrapolated | Too slow |
| Precompiled headers | Not measured | Can save only the 3 s of parsing |
| Skip system headers | | clang-tidy 19, the newest in Debian 12, has no such option |
| CMake's unity build | Not measured | Equal names in two anonymous namespaces do not compile, and main-file checks skip included sources |
| Concatenate up to 16 sources with equal flags | 26 min, 34 batches, on an overloaded machine | Chosen: `scripts/run_clang_tidy.py` |

The cost: `misc-unused-using-decls` misses an unused declaration if a later source in the batch uses the same name.
`clang-tidy-19 -p build/release FILE` still checks one file.

A source that has passed is now skipped until it, a header that it includes, its flags or the checks change. The result is
a file in the user's cache directory, named by a hash of all of these, so checkouts on one machine share it.
