# The customer's case on separate machines

**Question.** With 600 storage nodes, five replicas serving reads, a backup, a ledger far beyond the cache and stalling nodes, does every acknowledged commit survive the loss
of a site, a node, the writer and all power in turn, and does the backup restore? One machine cannot say: it has one page cache, one disk and no power loss.
