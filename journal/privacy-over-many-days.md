# A budget over many days: the bound, the ceiling and the statement

**Problem.** A trial as a new user found that a year was reported as epsilon 730, where composing the days gives about 56. A privacy officer could
cap only one day, and could not ask about the future.

## The bound

The old bound added the chance of an exceptional key, 2⁻⁸³ a day, times 1 + e^ε for the *total* epsilon. That passes delta at 31.5.

| Option | Result |
|---|---|
| Compose the daily (2, 1e-9) as a black box | Hundreds, since it forgets that the days are Gaussian. |
| Prove a smaller chance, such as 2⁻¹²⁰ | It only moves the end, and changes the sampler's error of every stored day. |
| Pay for the exceptional keys within each day, and compose whole curves | 55.4 for a year at the defaults, with no end. **Chosen.** |

The new bound takes the sampler's error for a Gaussian shift, which costs a little more over few days. So the report takes the lower of both.
The argument is step 8 of the proof. One model wrote it, and nobody has reviewed it.

## The ceiling

- **Settings must fit on every day.** Letting an operator save up would make a setting run out at some midnight, and stop the service. With even shares, an honest history never withholds a day.
- **It is a sum of squared shifts,** and not the reported epsilon of each window. That figure is not additive, so a mix of two accepted settings could pass it by a hair.
- **Settings get 99% of a share,** since a plan may cost slightly more than its settings.
- **It pins delta,** or a larger delta would buy less noise under the same ceiling.
- **The planner checks the account too.** A restore can show a day that two clusters published.
- **`kept` tables are refused.** `plan` measures them outside the cluster, on a day that the cluster does not know.

## The statement

The command signs with `ca.key`. A node's key would prove no more, since operators can issue those, and its certificate would expire before an audit.

## Not built

`privacy exclude`. Every ledger would need the list from one logged point on, across splits and leaders, with a verdict that released clients
understand. Producers must filter opt-outs. There is no auditor's role either, and no record of when listeners were erased.
