# A saved record came back changed

**Found by** reading [the fix for modules](an-accessor-is-applied-twice-in-the-next-module.md).

**How it showed.** A refund whose accessor negates its field became a sale after a join. A constructor that doubles a field doubled it twice.

**Cause.** A codec writes what the accessors return, and reads by the constructor.

**Fix.** A step that saves a record for itself reads it back and writes it again. Other bytes stop the run, with the record's name. Records that provably only move fields are spared, and so are a table's rows and a join's keys, which no step reads back. A constructor may still check, copy and normalize.

| option that lost | why |
| --- | --- |
| Save the fields, and set them without the constructor | Java refuses to set a record's fields, by reflection and by `Unsafe.objectFieldOffset`. |
| Save the fields, and call the constructor | It mends only accessors, and breaks one that turns null into a default. |
| Refuse every record with code of its own | Most such code only checks or copies. |
| Check as a record is read | An input's record meets its constructor for the first time there. |

**Test.** `SharedRowsTest.aRecordThatWouldComeBackChangedIsNotSaved` and the four after it.

**Cost.** A saved record with code of its own is decoded and encoded once more. `webindex` saves none. A job stops even if no later step uses the field that would change.
