# L31: a queued ledger check counted for the next core

**Found by** a model-made review of the code. It was not seen on real processes.

**Cause.** The check thread read the core's generation when it took a request. A request that waited behind a long check, while a set change replaced the
core, was thus answered to the new core. That could take a read which began before its own request for the start of its epoch's read.

**Fix.** The ledger thread stores the generation with the request, and the check thread drops the requests of earlier cores.

**Test.** `queued_check_of_a_replaced_core_is_not_performed_for_its_successor`. **Cost.** None.
