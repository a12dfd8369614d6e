package org.deskfarm.lab.audit;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The specification: how a folder of a few names behaves if calls come one at a time. No call spans
 * two shelves, so each shelf's history is checked alone.
 *
 * @param reserved what each running job will publish, by the name of its output
 */
record Shelf(Map<String, NumberedRecords> files, Map<String, NumberedRecords> reserved) {
  static final List<String> NAMES = List.of("a", "b", "c");
  static final Shelf EMPTY = new Shelf(Map.of(), Map.of());

  record Step(Answer answer, Shelf next) {}

  Step apply(ShelfCall call) {
    return switch (call) {
      case ShelfCall.Get(String name) ->
          unchanged(files.containsKey(name) ? Answer.found(files.get(name)) : Answer.NOT_FOUND);
      case ShelfCall.ListNames() -> unchanged(Answer.found(new TreeSet<>(files.keySet())));
      case ShelfCall.Put(String name, int put) ->
          isTaken(name)
              ? unchanged(Answer.EXISTS)
              : done(with(files, name, NumberedRecords.ofPut(put)), reserved);
      case ShelfCall.Remove(String name) ->
          files.containsKey(name)
              ? done(with(files, name, null), reserved)
              : unchanged(Answer.NOT_FOUND);
      case ShelfCall.Move move -> move(move);
      case ShelfCall.Submit submit -> submit(submit);
      case ShelfCall.Finish finish -> finish(finish);
    };
  }

  private Step move(ShelfCall.Move move) {
    NumberedRecords content = files.get(move.from());
    if (content == null) {
      return unchanged(Answer.NOT_FOUND);
    }
    return isTaken(move.to())
        ? unchanged(Answer.EXISTS)
        : done(with(with(files, move.from(), null), move.to(), content), reserved);
  }

  private Step submit(ShelfCall.Submit submit) {
    NumberedRecords input = files.get(submit.input());
    if (input == null) {
      return unchanged(Answer.NOT_FOUND);
    }
    String output = submit.output();
    if (output.equals(submit.input())) {
      return unchanged(Answer.OVERLAP);
    }
    NumberedRecords old = files.get(output);
    boolean replaceable = submit.replace() && old != null && old.job() != 0;
    return (replaceable ? reserved.containsKey(output) : isTaken(output))
        ? unchanged(Answer.EXISTS)
        : done(files, with(reserved, output, input.after(submit.job())));
  }

  private Step finish(ShelfCall.Finish finish) {
    NumberedRecords result = reserved.get(finish.output());
    if (result == null || result.job() != finish.job()) {
      return unchanged(Answer.NOT_FOUND);
    }
    return done(
        finish.committed() ? with(files, finish.output(), result) : files,
        with(reserved, finish.output(), null));
  }

  private boolean isTaken(String name) {
    return files.containsKey(name) || reserved.containsKey(name);
  }

  private Step unchanged(Answer answer) {
    return new Step(answer, this);
  }

  private static Step done(
      Map<String, NumberedRecords> files, Map<String, NumberedRecords> reserved) {
    return new Step(Answer.DONE, new Shelf(files, reserved));
  }

  private static Map<String, NumberedRecords> with(
      Map<String, NumberedRecords> names, String name, @Nullable NumberedRecords content) {
    var changed = new HashMap<>(names);
    changed.compute(name, (_, _) -> content);
    return changed;
  }
}
