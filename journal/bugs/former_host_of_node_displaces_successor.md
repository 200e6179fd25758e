# The former host of a storage node displaced its successor

Found by an independent, model-run test of the operator's tools.

## Symptom

A node had moved to a new host, and the unit on its former host kept retrying. While the new host rebooted, the former one
took the name. The new host was refused from then on, and `hexad status --wait` passed.

## Cause

A start was refused only while another process of the name answered.

## Fix

A node writes a [host record](former_host_of_server_becomes_writer.md) after its start and after each renewal. Before
it registers, it reads that record, and refuses to start if its host and certificate have been replaced. Its data stays
intact, and to the protocol it is a host that stays down. The record's limits apply.

## Test

`operator/former_host_of_node_displaces_successor`, which also moves the node back.

## Cost

Two more etcd reads at each start, and a write for each new certificate. To use the disk on the former host again, the
operator changes `host` back, runs `hexad init`, and copies the directory.
