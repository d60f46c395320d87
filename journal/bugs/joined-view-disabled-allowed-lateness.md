# A joined view disabled allowed_lateness

**Who found it.** An independent model-run test of the life cycle of outputs at 5caccb41.

**How it showed.** After a join with a view of a table, an event that was 19 minutes late changed a final window.

**Cause.** An output's watermark was limited by those of the views that it read, and a view of tables has none.

**Fix.** Lateness applies only to the times of sources, so an output with such a source ignores the watermarks of views.

**Test.** `AllowedLatenessTest.joinedViewDoesNotHoldWatermark`.
