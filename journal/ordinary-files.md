# Ordinary files

## The problem

Independent trials with other programs' files found ten kinds that were refused, many as "not JSON". CSV was not read, partitioned Parquet was refused, and an optional column under another name became null without a word.

## What was decided

**CSV becomes JSON Lines, as Parquet does,** so one encoder judges every format. A folder's value is written like a cell.
For 2 million short rows from pandas, `submit` took 14.3 core-seconds as CSV, 12.5 as JSON Lines and 27.1 as Parquet (single runs on a busy machine). A reader of its own would gain little.

| question | choice | what lost |
| --- | --- | --- |
| the library | Jackson's CSV module, which streams, refuses an unclosed quote and shares our Jackson's version | Commons CSV brings two more jars. FastCSV was not tried. |
| the separator and the header | the first row that names the key, under any of four separators | Counting separators in the data guesses, and titles mislead it. |
| the encoding | UTF-8, or UTF-16 by its mark | Guessing a code page would store wrong text. The refusal says how to save the file. |
| `1.234` between semicolons | refused, unless another number shows the point to be decimal | Either guess is wrong by a factor of 1,000 for someone. |
| a column with only numbers like `1.234`, between tabs or commas, or where only another column has decimal points | read as decimals, with a warning that names the column. Refused if any cell, such as `1.234,5`, shows that the mark groups | It was silent, though a German spreadsheet saves 1234 so. A sound file can have the same bytes, so a refusal would stop every producer of three decimals. |
| `300.0` for a `long` | taken below 2^53 | Beyond that the writer may have rounded a key. Excel's `1.23457E+11` is refused for the same reason. |
| the format | the first bytes tell Parquet and JSON, and the name tells the rest | By its bytes, a WET file would be a web archive without pages, and be accepted. |
| a missing optional column | a warning | A refusal would stop every producer when an input gains a field. JSON Lines gets none, since leaving a field out is how it says null. |
| folders for JSON Lines | still refused | Such a file may be kept as it came, and a run would read it without its folders. |

## What folder values nearly broke

A path used to matter only for refusals. Three places dropped it, and would now have given wrong rows or stopped a source:

- The Python client sent only a file's last name.
- A retry found files where the first try had moved them from the inbox, without their folders.
- A watched folder took equal bytes in two partitions for a copy.

An independent review found that the folders above a store gave values to its inbox, and that `2.000` in a `long` was read as 2 even if it might be 2,000. Both are fixed.
Other folders above a submitted path still count: without them `submit out/deleted=true`, or a wildcard, would turn deletes into upserts.

## Checks

Of 122 variants of two samples, as spreadsheets and people save them, none was misread. Spaces around a text are kept, as RFC 4180 says.
Through a folder source, with each file there twice under one time, 121 variants of CSV and JSON Lines and 12 of a web archive showed nothing new. A row of totals that fits the header is a record, and an archive whose line ends were rewritten is refused.
The eight files of Apache's `parquet-testing` with LZ4, plain FLOAT16 or an unknown logical type give pyarrow's rows. A file that uses the new ALP encoding in any column is still refused.
