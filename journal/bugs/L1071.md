# L1071: an import could be barred, or be made twice

- **Found by.** A model's review of privacy in 6.0.0.
- **How it showed.** By reading: a race or a change of settings could bar a day, and without a store an unseen rollback let a day be imported twice.
- **Cause.** For the first, see [H2905](H2905.md) and [O2210](O2210.md). For the second, only the nodes knew of the import.
- **Fix.** The command records each imported day in the `admin` folder, and refuses one that the cluster has since forgotten.
- **Cost.** Without a store, that folder must be writable. The record does not help if the command is killed between the closing and the record, or runs from another copy of the folder.
- **Test.** `ImportIT`.
