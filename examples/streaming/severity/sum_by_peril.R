#!/usr/bin/env Rscript
# Mapper: for each line of business and peril, the number, total and largest of the payments.
# Run it with --csv, which names the columns in stream_csv_header.

columns <- tolower(scan(text = Sys.getenv("stream_csv_header"), what = "", sep = ",", quiet = TRUE))
input <- file("stdin", "r")
while (length(rows <- readLines(input, n = 100000)) > 0) {
  claims <- read.csv(text = rows, header = FALSE, col.names = columns, colClasses = "character")
  paid <- as.numeric(claims$paid_cents)
  stopifnot(!anyNA(paid))
  groups <- split(paid[paid > 0], paste(claims$line, claims$peril, sep = "/")[paid > 0])
  writeLines(sprintf(
    "%s\t%d\t%.0f\t%.0f",
    names(groups), lengths(groups), vapply(groups, sum, 0), vapply(groups, max, 0)
  ))
}
