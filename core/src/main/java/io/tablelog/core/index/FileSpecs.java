package io.tablelog.core.index;

import com.google.common.collect.Iterables;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.file.Partition;
import io.tablelog.core.format.FileSet;
import io.tablelog.core.format.PartReference;
import io.tablelog.core.format.PartitionSpecProto;
import io.tablelog.core.schema.PartitionSpec;
import io.tablelog.core.schema.PartitioningCodec;
import java.util.List;
import java.util.stream.Stream;

/** Collects the partition specifications of an index's files, without I/O. */
final class FileSpecs {
  private FileSpecs() {}

  /** Returns the union of {@code specs} and those of {@code files}. */
  static List<PartitionSpec> addFiles(List<PartitionSpec> specs, FileSet files) {
    List<PartitionSpec> union = addParts(specs, files.getPartsList());
    PartitionSpec lastSpec = Iterables.getLast(union, null);
    for (DataFile file : FileList.wrapTrusted(files.getInlineFiles().toByteArray())) {
      if (lastSpec == null || !file.hasPartitionSpec(lastSpec)) {
        lastSpec = file.getPartition().getSpec();
        union = addSpec(union, lastSpec);
      }
    }
    return union;
  }

  /** Returns the union of {@code specs} and those of the files in {@code parts}. */
  static List<PartitionSpec> addParts(List<PartitionSpec> specs, List<PartReference> parts) {
    List<PartitionSpec> union = specs;
    for (PartReference part : parts) {
      union =
          addSpec(
              union, Partition.fromSortKey(part.getFiles().getFirstKey().toByteArray()).getSpec());
      for (PartitionSpecProto spec : part.getFiles().getPartitionSpecsList()) {
        union = addSpec(union, PartitioningCodec.decodeSpec(spec));
      }
    }
    return union;
  }

  private static List<PartitionSpec> addSpec(List<PartitionSpec> specs, PartitionSpec spec) {
    return specs.contains(spec) ? specs : Stream.concat(specs.stream(), Stream.of(spec)).toList();
  }
}
