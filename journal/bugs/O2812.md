# O2812: one dropped download ended an import

- **Found by.** A model tester of 6.0.0.
- **How it showed.** It ended with "Premature EOF", which named no object.
- **Cause.** Amazon's client does not try a body again.
- **Fix.** Each object gets four tries, and must have its listed size. A failure names it.
- **Cost.** None.
- **Test.** `ImportInputTest.aDownloadThatIsCutIsTriedAgain`.
