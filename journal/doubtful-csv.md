# Doubtful CSV

## The problem

An independent trial of ordinary files lost records in seven ways through CSV that parses. A broken file often has the bytes of a sound one, so each refusal can stop a sound producer.

## What was decided

A file is refused where it shows signs of the fault and nothing in it rules the fault out. The first attempt refused on the sign alone, and stopped four kinds of sound file.

| sign | first attempt, and what it refused | rule |
| --- | --- | --- |
| a surplus empty cell | Always refused: writers that end each row with a separator. | Accepted if every row has it, unless every row also has a cell that starts with a space. |
| a row above the header | Refused if it has the header's width: Excel pads titles so. | A title if it cannot be a record, or a blank row follows. A lone cell of several words is one too, unless a record looks the same. |
| a backslash | Refused in any TSV: `C:\temp`. | Refused if the file has `\N` or is an unquoted TSV, every backslash is a valid escape, and one is not in a Windows path. |
| no text at all | Always refused: Spark's empty parts. It would also have stopped a source. | Refused only in a snapshot, and not as `part-00000…`. |
| quotes around line ends | | Refused if each line could be a record, and no other cell shows that the writer quotes. |

Decoding escapes lost to refusing them: PostgreSQL, MySQL and Hive differ, so it would be one more guess.

Two doubts are left, since a refusal would stop common sound files. If every row has a stray separator with no space after it, the file passes for one with trailing separators. And a record above the header that has only a key of several words passes for a title, with a warning.

## Totals, titles and the job's word

A row of totals is refused on two signs together: its first filled cell is a usual label, and one of its numbers is the sum of its column so far. The sum alone would refuse 1, 2, 3, and the label alone a company called Total.
A row above a blank one is refused if it fits the header and has a number in a column of numbers. A row with `# ` is refused unless it reads as a sentence.

No rule can do the rest. `a,x` and `By,Ada` above a blank row differ only in meaning, as do `Q1,3` as a total and as a record. To refuse them all would refuse every title over two columns of text, and every 1, 2, 3.

Memory's `used`, `free` and `total` show both signs and are sound, so somebody must be able to settle a doubt.

| who says it | verdict |
| --- | --- |
| the producer, by saving otherwise | It was the only way at first. An operator often cannot change the producer. |
| a flag on each request | Producers must change again, and so must every client, source and replay. |
| a setting of the process | Two servers could differ, and a refusal is final. |
| `@TrustedCsv` on the input's record | Chosen. One deployment covers every way in. Repeats skip the doubts, since the mark may have gone since. |

A repeat of a batch that 0.3.0 accepted is read by that release's rules, since it is only compared.
