package org.deskfarm.lab.audit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What a name holds: a put's numbered records, as they were put or as a {@link Scatter} job last
 * reordered them. The bytes follow from the put's number, and each record states that number, so
 * whatever is read back can be told from the bytes alone.
 *
 * @param job 0 if no job has touched the records
 */
record NumberedRecords(int put, int job) {
  private static final int MOST_RECORDS_A_FILE = 20_000;
  private static final Pattern RECORD = Pattern.compile("put (\\d{1,9}),");
  private static final Pattern PART = Pattern.compile("part-\\d+\\.(\\d{1,9})");

  static NumberedRecords ofPut(int put) {
    return new NumberedRecords(put, 0);
  }

  NumberedRecords after(int nextJob) {
    return new NumberedRecords(put, nextJob);
  }

  static int reducers(int job) {
    return 1 + job % 6;
  }

  /** Ends the name of each of a job's part files. */
  static String suffix(int job) {
    return "." + job;
  }

  /** A put's files by name: one with the empty name, or a folder of three, of uneven sizes. */
  static Map<String, String> files(int put) {
    var random = new SplittableRandom(put);
    Map<String, String> files = new TreeMap<>();
    int number = 0;
    for (String name : random.nextBoolean() ? List.of("") : List.of("x", "y", "z")) {
      var text = new StringBuilder();
      int records = (int) Math.pow(MOST_RECORDS_A_FILE, random.nextDouble());
      for (int record = 0; record < records; record++) {
        text.append("put ").append(put).append(", record ").append(number++);
        text.append(", ").append(random.nextLong() >>> random.nextInt(64)).append('\n');
      }
      files.put(name, text.toString());
    }
    return files;
  }

  /** Writes a put's files, and returns their size. */
  static long write(int put, Path root) throws IOException {
    long size = 0;
    for (Map.Entry<String, String> file : files(put).entrySet()) {
      Path path = root.resolve(file.getKey());
      Files.createDirectories(Objects.requireNonNull(path.getParent()));
      size += Files.size(Files.writeString(path, file.getValue(), ISO_8859_1));
    }
    return size;
  }

  /** Says whose a fetched file or folder is, or what is wrong with it. */
  static Answer identify(Path root) throws IOException {
    Map<String, String> files = new TreeMap<>();
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path path : paths.filter(Files::isRegularFile).toList()) {
        files.put(root.relativize(path).toString(), Files.readString(path, ISO_8859_1));
      }
    }
    return identify(files);
  }

  static Answer identify(Map<String, String> files) {
    int put = firstNumber(RECORD, files.values());
    int job = firstNumber(PART, files.keySet());
    if (put == 0) {
      return Answer.wrong("promise 1 or 3: there is no record in " + files.keySet());
    }
    var content = new NumberedRecords(put, job);
    if (job == 0) {
      return files.equals(files(put))
          ? Answer.found(content)
          : Answer.wrong("promise 1: these are not the bytes of " + content);
    }
    var names = new TreeSet<>(List.of("_SUCCESS"));
    for (int part = 0; part < reducers(job); part++) {
      names.add("part-0000" + part + suffix(job));
    }
    if (!names.equals(files.keySet())) {
      return Answer.wrong("promise 3: " + content + " has the files " + files.keySet());
    }
    return sortedLines(files).equals(sortedLines(files(put)))
        ? Answer.found(content)
        : Answer.wrong("promises 2 and 5: " + content + " does not have each record once");
  }

  private static int firstNumber(Pattern pattern, Collection<String> texts) {
    return texts.stream()
        .map(pattern::matcher)
        .filter(Matcher::lookingAt)
        .mapToInt(match -> Integer.parseInt(match.group(1)))
        .findFirst()
        .orElse(0);
  }

  private static List<String> sortedLines(Map<String, String> files) {
    return files.values().stream().flatMap(String::lines).sorted().toList();
  }

  @Override
  public String toString() {
    return (job == 0 ? "" : "job " + job + " of ") + "put " + put;
  }
}
