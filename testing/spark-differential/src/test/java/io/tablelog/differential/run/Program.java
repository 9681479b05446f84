package io.tablelog.differential.run;

import java.util.List;
import java.util.SortedMap;

/** A source of steps, which may depend on what earlier steps did. */
public interface Program {
  /** Returns the next steps, given the tables that exist now, or none at the end of the program. */
  List<Step> generateSteps(SortedMap<String, TableState> tables);
}
