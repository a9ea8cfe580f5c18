# N2203: imported days passed the ceiling

- **Found by.** A model tester of 6.0.0.
- **How it showed.** A signed statement had 0.504 beside a ceiling of 0.5.
- **Cause.** That of [H2202](H2202.md), and an import never asked the guard.
- **Fix.** `CeilingGuard` checks every window that holds an imported day, and allows it one share at most.
- **Cost.** None.
- **Test.** `CeilingPlansTest`.
