# K933: a task factory broke every signing callback

**Found by.** A model-made test on real processes. It is a regression of [K931](bug-k931-signing-task-of-a-closed-loop.md)'s fix.

**Symptom.** On a loop whose task factory wraps each coroutine, as tracing libraries do, every signature failed with `SignerError`.

**Cause.** Python refuses to await a coroutine that has started.

**Fix.** The signing task is created without the factory.

**Test.** `test_a_task_factory_that_wraps_coroutines_does_not_stop_the_callback`.

**Cost.** Such a library does not trace that task.
