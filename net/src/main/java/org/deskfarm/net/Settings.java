package org.deskfarm.net;

import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.deskfarm.format.wire.Contact;

/** A file of {@code key = value} lines that people may edit. Errors name the file and the key. */
public final class Settings {
  private static final int VERSION = 1;
  private static final Pattern CONTACT = Pattern.compile("(\\S+)@([^@\\s]+):(\\d{1,5})");

  private final Path file;
  private final String text;
  private final Properties values = new Properties();

  private Settings(Path file, String text) {
    this.file = file;
    this.text = text;
  }

  public static Settings read(Path file) throws IOException {
    Settings settings;
    try {
      // Windows editors may begin the file with a byte order mark.
      settings = new Settings(file, Files.readString(file).replace("\uFEFF", ""));
      settings.values.load(new StringReader(settings.text));
    } catch (NoSuchFileException e) {
      throw new IOException(file + " does not exist", e);
    } catch (CharacterCodingException e) {
      throw new IOException(file + " is not UTF-8 text", e);
    } catch (IOException | IllegalArgumentException e) {
      throw new IOException("can't read " + file + ": " + e.getMessage(), e);
    }
    settings.number("version", VERSION, VERSION);
    return settings;
  }

  /** Refuses a key that nothing would read, such as a misspelt one. */
  public Settings allowOnly(List<String> keys) throws IOException {
    for (String key : new TreeSet<>(values.stringPropertyNames())) {
      if (!key.equals("version") && !keys.contains(key)) {
        throw new IOException(
            "%s: there is no setting \"%s\"; the settings are %s"
                .formatted(file, key, String.join(", ", keys)));
      }
    }
    return this;
  }

  public boolean has(String key) {
    return values.containsKey(key);
  }

  public String string(String key) throws IOException {
    String value = values.getProperty(key);
    if (value == null) {
      throw new IOException(file + " has no line for " + key);
    }
    return value.strip();
  }

  public long number(String key, long least, long most) throws IOException {
    String expected = least == most ? "" + least : "a whole number from " + least + " to " + most;
    try {
      long number = Long.parseLong(string(key));
      if (number < least || number > most) {
        throw invalid(key, expected);
      }
      return number;
    } catch (NumberFormatException _) {
      throw invalid(key, expected);
    }
  }

  public boolean flag(String key) throws IOException {
    return switch (string(key)) {
      case "true" -> true;
      case "false" -> false;
      default -> throw invalid(key, "true or false");
    };
  }

  public List<Contact> contacts(String key) throws IOException {
    List<Contact> contacts = new ArrayList<>();
    for (String entry : string(key).split("[,\\s]+", -1)) {
      Matcher parts = CONTACT.matcher(entry);
      if (parts.matches() && Integer.parseInt(parts.group(3)) <= 0xFFFF) {
        contacts.add(
            Contact.newBuilder()
                .setName(parts.group(1))
                .setHost(parts.group(2))
                .setPort(Integer.parseInt(parts.group(3)))
                .build());
      } else if (!entry.isEmpty()) {
        throw invalid(key, "a list of NAME@HOST:PORT");
      }
    }
    return List.copyOf(contacts);
  }

  /** The whole file, with whatever follows its settings. */
  String text() {
    return text;
  }

  private IOException invalid(String key, String expected) throws IOException {
    return new IOException(
        file + ": " + key + " must be " + expected + ", not \"" + string(key) + "\"");
  }

  /** The text of a settings file, with its lines in the order given. A key's last value counts. */
  public static final class Writer {
    private final Map<String, String> lines = new LinkedHashMap<>(Map.of("version", "" + VERSION));

    public Writer add(String key, Object value) {
      lines.put(key, value.toString().replace("\\", "\\\\").replace("\n", "\\n"));
      return this;
    }

    public Writer addAll(Map<String, String> settings) {
      settings.forEach(this::add);
      return this;
    }

    public Writer addContacts(String key, List<Contact> contacts) {
      return add(
          key,
          contacts.stream()
              .map(peer -> peer.getName() + "@" + peer.getHost() + ":" + peer.getPort())
              .collect(Collectors.joining(", ")));
    }

    @Override
    public String toString() {
      return lines.entrySet().stream()
          .map(line -> line.getKey() + " = " + line.getValue() + "\n")
          .collect(Collectors.joining());
    }
  }
}
