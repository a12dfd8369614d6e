# Evidence both ways is a refusal

Eleven wrong answers had one cause: a single sign overruled all others. One word above figures proved a header, a comma won any tie, and two texts in a row vetoed any sum. Now both sides are weighed, and a conflict is refused with its cure. No list of words grew.

Refusing more would pass every such test, so each rule was cut to where two readings really are sensible.

| Refused | Still read |
|---|---|
| Two delimiters that both split the header and half the first rows alike | `Gross, EUR;Net, EUR` above `1250,50;1000,40`, by its semicolons |
| A first row with a date above dates, or with as many values like those beneath as names that stand out | `origin,12,24`, `id,2023`, `year,0` |
| A second header row of years or ages, or units such as `$000` and `m3` | An unnamed column of remarks; a lone postcode above numbers |
| A closing row of a cell or two, with words under figures or after a blank row | A last record whose figures are empty, unless a blank row sets it apart |
| A first or last row that is the sum of five others, by 20 bits; any row that is the sum of a hundred | A recovery of a claim's few payments |
| Labelled rows of which most are the sums of the rows beneath them | `Total` as a kind of loss |
| A header that isn't UTF-8; a byte order mark before a later record | A mark before a repeated header |

## What was tried

- Refusing every header with an unnamed, filled column was proposed. It would stop any sheet with a remark in its margin, so the row beneath must look like periods.
- Letting a sum of five terms overrule its label anywhere was proposed. A file sorted by claim can start with five payments and their recovery, and one such file in 60 TB would stop the night. So that holds only at a table's ends.
- Taking any words above figures for units refused `,SW1A 1AA`, and taking any rising figures under repeated names for ages refused `fire,5,6`. Existing tests caught both.
- At first any one delimiter that fitted won. On rereading, a bar in each row of a comma file could then have taken over in silence. The header's commonest now always stays a candidate, unless it is a comma that is plainly text.
- Searching each value of the first 256 rows for a label took the judge from 2.8 s to 7.4 s for 1,500 files of 300 rows. Passing over ids and long texts brought it to 4.1 s, against 2.5 s in that run. For 100 MB of claims it takes 0.7 to 0.8 s, against 0.6 to 0.7 s, on a loaded machine.

## False alarms

None of 75 public files that 0.4.0 could query, and none of 76 resaved variants of a claims file, is newly refused. `PlantedRowsTest` plants ten kinds of row in 300 seeded tables, and allows no miss and no false alarm.

## Still missed

A record such as `unknown,1000,2500` passes for a header if [its figures are unlike the others'](bugs/record_like_triangles_header_is_lost.md). Small sums pass for records, and so do notes that follow a first column of text with no blank row. Subtotals above their groups are found only if one is among the first 256 rows and 16 columns.
