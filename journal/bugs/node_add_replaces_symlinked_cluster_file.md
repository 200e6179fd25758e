# `hexad node add` replaced a symbolic link to the cluster file

**Found by** an independent, model-run test of the operator's commands.

**Symptom.** The link's target lacked the node, and its later edits were ignored. With an inline array, the command
failed with a bare parse error.

**Cause.** The new file was renamed over the link. A table was appended whatever the form of the array.

**Fix.** The link's target is replaced, and keeps its mode. An inline array is refused with the remedy.

**Test.** The script of this name, which failed before, `SaveKeepsSymbolicLinkAndMode` and
`AdditionToInlineArrayNamesRemedy`.

**Cost.** The target's directory must be writable.
