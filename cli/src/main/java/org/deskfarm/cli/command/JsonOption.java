package org.deskfarm.cli.command;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonPrimitive;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.deskfarm.cli.text.Terminal;
import picocli.CommandLine.Option;

/** Chooses between a result for people and one for scripts. */
public final class JsonOption {
  @Option(names = "--json", description = "Print one JSON document.")
  private boolean json;

  public boolean wanted() {
    return json;
  }

  public void print(Terminal terminal, Supplier<JsonElement> document, Supplier<?> text)
      throws IOException {
    if (json) {
      terminal.json(document.get());
    } else {
      terminal.result(text.get());
    }
  }

  public static <T> JsonArray array(List<T> items, Function<T, JsonElement> element) {
    var array = new JsonArray();
    items.forEach(item -> array.add(element.apply(item)));
    return array;
  }

  public static JsonArray strings(List<String> items) {
    return array(items, JsonPrimitive::new);
  }
}
