package org.deskfarm.core.jobs.leader;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.jobs.state.JobHistories;
import org.deskfarm.core.store.state.FileList;
import org.deskfarm.core.store.state.JobStorage;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.core.store.state.Selection;
import org.deskfarm.core.store.state.TableReads;
import org.deskfarm.format.declared.ChangeColumns;
import org.deskfarm.format.declared.TableNames;
import org.deskfarm.format.wire.QueryPlan;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.Refusal;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.SubmitJobOrBuilder;
import org.deskfarm.format.wire.TableRead;
import org.deskfarm.format.wire.TableWrite;

/** What {@link Admission} asks of a job that reads or changes a declared table. */
final class TableChanges {
  private TableChanges() {}

  static TableWrite writeOf(SubmitJobOrBuilder job) {
    QueryPlan plan = job.getProgram().getQuery();
    if (!plan.hasChange()) {
      return TableWrite.NO_TABLE;
    }
    if (ChangeColumns.erases(plan.getChange())) {
      return TableWrite.ERASES_FROM_TABLE;
    }
    return plan.getChange().getBaseCommit() == 0
        ? TableWrite.MAKES_TABLE
        : TableWrite.CHANGES_TABLE;
  }

  static boolean isChange(SubmitJobOrBuilder job) {
    return job.getProgram().getQuery().hasChange();
  }

  /** Whether its output is a table that stays in place. */
  static boolean altersTable(SubmitJobOrBuilder job) {
    return job.getProgram().getQuery().getChange().getBaseCommit() != 0;
  }

  /** The tables that rows may come from, through any number of outputs. */
  static List<TableRead> tablesRead(Selection.Origins origins, JobHistories histories) {
    return TableReads.oldest(
        Stream.concat(
            origins.tables().stream(),
            origins.writers().stream()
                .map(histories::get)
                .filter(Objects::nonNull)
                .flatMap(writer -> writer.recipe().getTablesReadList().stream())));
  }

  /** What a change reads at this name: a table, or its side files. */
  static String tableOf(String typed) {
    String path = Paths.tidyPattern(typed);
    return TableNames.isOfSideFiles(Paths.name(path)) ? Paths.parent(path) : path;
  }

  /** For one whose output has been planned, and is tidy. */
  static void check(SubmitJob query, JobStorage storage) {
    QueryPlan plan = query.getProgram().getQuery();
    if (!plan.hasChange()) {
      return;
    } else if (query.getOutput().isEmpty()
        || query.getShippedCount() > 0
        || plan.getResultsCount() != ChangeColumns.of(plan.getChange()).count(plan.getChange())) {
      throw new Refused(Refusal.Reason.INVALID, "the plan is not that of a change to a table");
    }
    storage.tables().check(query.getOutput(), plan.getChange());
  }

  /** A table's files also hold rows that have died, which only a reader of rows leaves out. */
  static void checkReadsRows(SubmitJob job, FileList input) {
    if (!job.getProgram().hasQuery() && job.getProgram().getRecords() != RecordKind.CSV_ROWS) {
      input
          .anyTable()
          .ifPresent(
              table -> {
                throw new Refused(
                    Refusal.Reason.INVALID,
                    table
                        + " is a table, which has rows and no lines; read it with --csv-columns, or"
                        + " with a Java CsvJob");
              });
    }
  }
}
