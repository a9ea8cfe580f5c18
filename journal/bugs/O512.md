# O512: a small sample's `kept_under.events` was too low for any estimate

**Found by** a model that tested the fix of [N221](N221.md), and had not written it.

**How it showed.** With 600 listeners it was up to 30% low, and estimates stop at a factor of 1.25.

**Cause.** The noisy histogram showed no heavy listeners, so they were all clipped.

**Fix.** That sum clips at three times the length, and `plan` refuses a total whose noise is over 4% of it.

**Cost.** A table needs a few thousand listeners.

**Tests.** `AskTest.norFromOneWhoseEventsTheNoiseHides`.
