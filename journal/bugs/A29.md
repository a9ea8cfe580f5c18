# A29: a hit that ordinary listeners repeat lies above its interval

**Open.** No fix was tried.

**Found by** a model that tried to break the fix of A14 and A15, and had not written it.

**How it showed.** With 30,000 listeners of 50 events, the defaults and no bots, on a first day, the top track had about 9% of the events. That is 4.6 plays a listener, so `per_key` refused some. At 23:59
its raw count was 137,360, and its unflagged estimate 94,786, in an interval of 86,452 to 128,554. A change of 68,345 had the interval 33,382 to 50,765. It showed on two seeds. Other keys held, and
the coverage over all keys was about 95%. It was not compared with 2.0.0, so it may be old.

**Cause.** The spread of tastes in `Estimator.scaling` ignores a key's plays per listener.

**Test.** `EstimateErrorsTest.aHitThatOrdinaryListenersRepeatStaysInItsInterval`, which is expected to fail.
