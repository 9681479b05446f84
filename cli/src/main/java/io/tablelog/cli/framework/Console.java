package io.tablelog.cli.framework;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Collectors;

/** Writes results to stdout and messages to stderr. A failed write to stdout is an error. */
public final class Console {
  /** Writes a result in any format. */
  public interface ResultWriter {
    void writeResult(Writer output) throws IOException;
  }

  private final Writer output;
  private final PrintWriter errorOutput;
  private boolean resultStarted;

  public Console(Writer output, PrintWriter errorOutput) {
    this.output = output;
    this.errorOutput = errorOutput;
  }

  public void printResult(ResultWriter resultWriter) {
    resultStarted = true;
    try {
      resultWriter.writeResult(output);
      output.flush();
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot write the result: " + e.getMessage(), e);
    }
  }

  public void printLine(String text) {
    printResult(writer -> writer.write(TextTable.escapeText(text) + "\n"));
  }

  public void printJson(Object value) {
    printResult(
        writer ->
            writer.write(
                Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value) + "\n"));
  }

  /** Streams a JSON array with one element on each line. */
  public void printJsonArray(Iterator<?> elements) {
    // A failure to fetch the first page must leave stdout free for the error object.
    boolean empty = !elements.hasNext();
    printResult(
        writer -> {
          try (JsonGenerator generator = Json.MAPPER.createGenerator(writer)) {
            generator.setRootValueSeparator(new SerializedString(",\n"));
            generator.writeRaw(empty ? "[" : "[\n");
            while (elements.hasNext()) {
              generator.writeObject(elements.next());
            }
            generator.writeRaw(empty ? "]\n" : "\n]\n");
          }
        });
  }

  public void printTable(List<String> header, Iterator<? extends List<?>> rows) {
    printResult(writer -> TextTable.writeTable(writer, header, rows));
  }

  /** Prints a progress message or a warning on stderr. Thread-safe. */
  public void printMessage(String text) {
    errorOutput.println(text.lines().map(TextTable::escapeText).collect(Collectors.joining("\n")));
    errorOutput.flush();
  }

  boolean isResultStarted() {
    return resultStarted;
  }
}
