# `declare-lost` took a dead node for running while another answered at its address

**Found by.** An independent, model-run review of the fix for reused addresses.

**Symptom.** The command failed with "storage-a1 is running", although status showed that node as down.

**Cause and fix.** The operator's client counted any reply from the address. It now checks the name in the reply, also for
`node remove` and for the advice about etcd.

**Test.** `core/reused_address_prevents_declare_lost`, which failed before. **Cost.** None.
