# Doubtful CSV

## The problem

An independent trial of ordinary files lost records in seven ways through CSV that parses. A broken file often has the bytes of a sound one, so each refusal can stop a sound producer.

## What was decided

A file is refused where it shows signs of the fault and nothing in it rules the fault out. The first attempt refused on the sign alone, and stopped four kinds of sound file.

| sign | first attempt, and what it refused | rule |
| --- | --- | --- |
| a surplus empty cell | Always refused: writers that end each row with a separator. | Accepted if every row has it, and some row would not fit with that separator inside a cell. Looking for a space after it missed `Main St,5,`. |
| a row above the header | Refused if it has the header's width: Excel pads titles so. | A title only if it cannot be a record. Judging by blank rows, phrases and `# ` skipped real records. |
| a backslash | Refused in any TSV: `C:\temp`. | Refused if the file has `\N` or is an unquoted TSV, every backslash is a valid escape, and one is not in a Windows path. With `\N`, quoted cells count too, as MySQL escapes in them. |
| no text at all | Always refused: Spark's empty parts. It would also have stopped a source. | Refused only in a snapshot, and not as `part-00000…`. |
| quotes around line ends | | Refused if each line could be a record, and no other cell shows that the writer quotes. |

Decoding escapes lost to refusing them: PostgreSQL, MySQL and Hive differ, so it would be one more guess.

## What was given up

Looking for totals is gone. It needed a usual label and a sum, and still refused `Total,2023,500` above `Total,2024,730`, while `Q1,3` passed. A row that fits the header is a record, as in DuckDB and pandas.

`1,250` between semicolons was read as a decimal, with a warning, which is a guess. It is now refused unless a number of the file, or `@DecimalMark`, settles the mark. `1.250` between commas is still a fraction: to refuse it would stop a one-row file of fuel prices.

Three more cases follow the same rule.

- **A Parquet duration** that is not in microseconds is refused. Converting it would mix units with the counts that a store already has.
- **A change feed's old rows** are refused by their value, not by the column, which Delta's plain data files can have too. Obeying them needs the order of commits, which files do not keep.
- **A name that starts with `_`** is data unless it is a known marker. Skipping them all let a snapshot delete the records of `_other.csv`.

A folder above the submitted path still gives its column, since a shell turns `deleted=true/*` into names of files. `\N`, `NA`, `31.1.2027` and UTC for a time without a zone stay as definitions.

## The job's word

A sound file can have two readings, so somebody must be able to settle a doubt.

| who says it | verdict |
| --- | --- |
| the producer, by saving otherwise | It was the only way at first. An operator often cannot change the producer. |
| a flag on each request | Producers must change again, and so must every client, source and replay. |
| a setting of the process | Two servers could differ, and a refusal is final. |
| `@TrustedCsv` on the input's record | Chosen. One deployment covers every way in. Repeats skip the doubts, since the mark may have gone since. |
