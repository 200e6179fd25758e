# A moving window frame stored an aggregate state for each row

**Found by** an independent, model-run test of the late fixes of 0.4.0.

**Symptom.** Two aggregates over `RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING` failed with 53200 at 100,000 rows and 16 MiB, unlike in
0.3.0.

**Cause.** [The linear algorithm](moving_window_frame_takes_quadratic_time.md) kept every suffix of the frame.

**Fix.** It keeps one suffix for each block of 256 rows, and those of a single block when the frame's start reaches it. One suffix for each
peer group would have helped only `RANGE` frames.

**Test.** `queries/peer_frame_stores_state_for_each_row`, and frames of several blocks in `evaluation_order_cases.sql`.

**Cost.** A row is read up to three times instead of twice. Not timed.
