# A cancel during a query string of short statements was discarded

The same bug as in [bugs/cancel_lost_in_batch.md](cancel_lost_in_batch.md), found by an independent, model-run test of the SQL layer with 10,000 SELECTs after an INSERT.
