# With vLLM's hybrid ranks, a long reply was generated twice

**How it showed.** On every machine but the first, a sound reply of 35 s was taken for a hang and made again elsewhere.

**Cause.** With hybrid load balancing, the header `X-data-parallel-rank` counts from 0 on each machine, and the metrics' label `engine` is the rank in the whole deployment. Stoker took them for one number, so it found no metrics of its rank, or another rank's.

**Fix.** Rank N is the Nth smallest label that the server shows. That holds for internal, hybrid and external balancing alike, so no setting is needed. It ran against a mock, and not against several real ranks.

**Test.** `test_another_ranks_work_is_no_sign_of_progress`, whose machine now begins at rank 0, 1 or 9.
