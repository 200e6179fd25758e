# An overloaded node that the quorum suddenly needs

`BacklogHazardTest.ReturningSiteCatchesUpUnderLoad` cuts a site off under overload, and requires a commit within 300 ms.
Its two seeds passed until one more disk read at a node's start shifted the simulator's timing. Seeds 1 to 100 then
showed 4 failures, so the pause had been there all along.

With six copies, a node's delayed acknowledgements hold nobody back, so it can become overloaded and discard chunks.
When a site is then lost, every commit waits for that node.

| Change | Failures |
|---|---|
| None | 4 of 100 seeds |
| A node that discards a chunk asks its peers for it. Before, it waited for the writer's resend (up to 400 ms), as no later chunk came to reveal the hole | 4 of 100, other seeds |
| Also, the materializer polls every 2 ms under pressure. Before, it found no indexed redo right after a job, and slept until the next measurement (100 ms), several times in a row | 0 of 150 |

The first guess, that the returning site had not caught up, was wrong: the waiting node was usually in site a.
Accepting chunks whenever VDL stands still was rejected, as it would remove the bound on a node's backlog.

## A backlog that outlasts the commit timeout

Simulator seed 1086841 had 16 KiB of redo memory, a slow disk and a site down. VDL rose steadily, by about 100 records a
second, but no commit was acknowledged in 30 s: the bound on undurable bytes admitted more than 10 s of work, so every
commit timed out, and its client added another. Writes now also wait while the oldest pending batch is two silence timeouts
old. The first guess, that discarded chunks waited for resends, was wrong: only 18 frames were discarded.
