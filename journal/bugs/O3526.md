# O3526: `replay` asked for an option that it lacked

**Found by** a model that tested the refusal of unsplit lists, and had not written it.

**How it showed.** `replay --catalogue` refused a file with the artists `Earth, Wind & Fire` and `Earth`, and advised `--split`, which only `admin catalogue` had. 6.0.0 took the file.

**Fix.** Both commands share the option. Other columns' names and date formats must still be mended in the file.

**Test.** `OfflineIT.aStrayEventLeavesNoTraceOfItsDay` uses it.
