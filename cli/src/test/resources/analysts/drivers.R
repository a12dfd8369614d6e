# Reads /paid through R's DBI. See DriversIT.
library(DBI)
at <- regmatches(Sys.getenv("DATABASE_URL"), regexec("//(.*):(.*)@(.*):(.*)/", Sys.getenv("DATABASE_URL")))[[1]]
connection <- dbConnect(RPostgreSQL::PostgreSQL(), user = at[2], password = at[3], host = at[4], port = at[5], dbname = "deskfarm")
stopifnot(
  dbListTables(connection) == "/paid",
  dbExistsTable(connection, "/paid"),
  identical(dbListFields(connection, "/paid"), c("id", "day", "amount", "note")),
  nrow(dbReadTable(connection, "/large")) == 1000
)

invisible(file.create("ready/r"))
while (!file.exists("killed")) Sys.sleep(0.05)

paid <- dbReadTable(connection, "/paid")
second <- dbGetQuery(connection, 'SELECT * FROM "/paid" WHERE day = $1', params = list("2024-01-02"))
stopifnot(
  identical(sort(paid$id), as.numeric(0:4999)),
  sum(is.na(paid$note)) == 1,
  identical(second$day, as.Date("2024-01-02")),
  identical(second$amount, 1.25),
  identical(charToRaw(second$note), charToRaw("caf\u00e9's; 1"))
)
