package io.tablelog.jobs.rewrite;

import io.tablelog.core.file.DataFile;
import java.io.Serializable;
import java.util.List;

/** Files that replace other files. The outputs are valid only while every input is live. */
public record FileRewrite(List<DataFile> inputs, List<DataFile> outputs) implements Serializable {
  public FileRewrite {
    inputs = List.copyOf(inputs);
    outputs = List.copyOf(outputs);
  }
}
