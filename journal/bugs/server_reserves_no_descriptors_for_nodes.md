# A server reserves no descriptors for the storage nodes

**Found by** an independent, model-run test of the operator's commands.

**Symptom.** With 1,024 descriptors, the session limit is the same for 153 nodes as for six. No failed connection has
been observed.

**Cause.** `CountClientDescriptors` counts the nodes in the server's `process.toml`, which lists none.

**Fix.** Open. Release 0.2.0 would refuse a new key for the count, and listing the nodes would make every server's file
grow with the fleet. The fixed reserve is 256 to 2,048 descriptors. etcd knows only the nodes that have registered, and
the limit is computed before the server reads it.

**Test.** The script of this name, which is expected to fail.

**Cost.** None.
