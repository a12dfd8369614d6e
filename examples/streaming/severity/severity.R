#!/usr/bin/env Rscript
# Reducer: for each line of business and peril, the number, mean and largest of the payments.

rows <- readLines(file("stdin"))
if (length(rows) > 0) {
  sums <- read.delim(
    text = rows, header = FALSE, quote = "",
    col.names = c("key", "payments", "total", "largest"),
    colClasses = c("character", "numeric", "numeric", "numeric")
  )
  for (group in split(sums, sums$key)) {
    payments <- sum(group$payments)
    writeLines(sprintf(
      "%s\t%.0f\t%.0f\t%.0f",
      group$key[1], payments, sum(group$total) %/% payments, max(group$largest)
    ))
  }
}
