# `hexad status` could report that writes are accepted, with no writer

Found by CI: `test_deposition_reports_an_unknown_outcome` failed once, because `wait_for_writer` returned no name.

## Cause

This is from reading; the run left no status. With no writer and a blocked segment, the command returned the controller's
refusal. That is empty while the controller still has the last reply of a writer that accepted writes. `--wait` would
then have dereferenced a null writer.

## Fix

An empty refusal from the controller is ignored.

## Test

`StatusReportTest.IsNotWritableWithoutAWriterWhateverTheControllerSays` failed before the fix. It costs nothing.
