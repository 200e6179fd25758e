# Freeing a dropped tree

## Problem

A leaf is the only record of its overflow pages, so freeing a tree read every leaf, 32 at a time and through the cache:
by calculation 15 hours for 10 TB.

## Options

| Option | Consequence |
|---|---|
| A marker for each tree, which the first overflow value clears | It covers `text` columns too. But it adds a check to every commit, knows nothing of existing trees, and a server of the previous release would not clear it. Not built |
| A bound on an entry's size from the column types, recorded by the drop | No cost before the drop, and it covers existing tables. It is valid only while `ALTER TABLE` cannot change or drop a column. Built |
| Read the leaves concurrently, outside the cache | Built, for all other trees |

## Result

700,000 compressible rows of 950 bytes (100,000 leaves), a cold cache, nine nodes on one overloaded machine, alternately:

| | Until the last page was freed | Pages read |
|---|---|---|
| Before | 18.5, 15.4, 15.8 s | 100,257 |
| `text`: 256 reads in progress | 4.4, 5.8, 3.5 s | 100,425 |
| `varchar(960)`: inner nodes only | 0.2, 0.2, 0.2 s | 241 |

In one run of the last case, the page files had shrunk from 361 to 87 MB after 62 s: space returns when the redo is
materialized, after `max_redo_age`. Freeing is paced only by the admission of commits, and its effect on other commits was
not measured. A table with a `text` column still takes a round trip for each 256 leaves: 7 hours for 10 TB at 5 ms.
