package io.tablelog.architecture;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.JavaModifier.PROTECTED;
import static com.tngtech.archunit.core.domain.JavaModifier.PUBLIC;
import static com.tngtech.archunit.core.domain.JavaModifier.STATIC;
import static com.tngtech.archunit.core.domain.JavaModifier.SYNTHETIC;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameStartingWith;
import static java.util.Comparator.comparing;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaCodeUnit;
import com.tngtech.archunit.core.domain.JavaConstructor;
import com.tngtech.archunit.core.domain.JavaMember;
import com.tngtech.archunit.core.domain.properties.HasModifiers;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The definition of the public API: the entry points, and every type that their public signatures
 * reach.
 */
final class PublicApi {
  /** The types that the manual shows, relative to {@code io.tablelog}. */
  private static final List<String> ENTRY_POINTS =
      List.of(
          "client.Backup",
          "client.Catalog",
          "client.ReplicaPromotion",
          "client.TablelogException",
          "core.cleanup.ClockSkewException",
          "core.expression.Predicates",
          "data.DataEngine",
          "flink.TablelogSink",
          "flink.TablelogSource",
          "maintenance.MaintenanceWorker",
          "maintenance.TableRepair",
          "migration.Migration",
          "parquet.deletion.DeletionVectorReader",
          "parquet.deletion.DeletionVectorWriter",
          "sequencer.KeyedTable",
          "storage.StorageException");

  /** The packages whose types a public signature may name. All others belong to the engine. */
  private static final Predicate<JavaClass> IS_IN_API_PACKAGE =
      resideInAnyPackage(
              "java..",
              "com.google.common.collect",
              "org.apache.flink..",
              "org.roaringbitmap",
              "io.tablelog.client",
              "io.tablelog.core.cleanup",
              "io.tablelog.core.expression",
              "io.tablelog.core.file",
              "io.tablelog.core.schema",
              "io.tablelog.core.verify",
              "io.tablelog.data",
              "io.tablelog.data.change",
              "io.tablelog.data.input",
              "io.tablelog.data.query",
              "io.tablelog.data.sql",
              "io.tablelog.flink",
              "io.tablelog.jobs..",
              "io.tablelog.maintenance",
              "io.tablelog.migration",
              "io.tablelog.parquet.deletion",
              "io.tablelog.sequencer",
              "io.tablelog.storage")
          // Like ObjectStore, this is an interface that a program may implement.
          .or(nameStartingWith("io.tablelog.core.runtime.Scheduler"));

  private final JavaClasses classes;
  private final Set<JavaClass> types = new TreeSet<>(comparing(JavaClass::getName));
  private final Set<String> leaks = new TreeSet<>();

  PublicApi(JavaClasses classes) {
    this.classes = classes;
    ENTRY_POINTS.forEach(name -> addType(classes.get("io.tablelog." + name), "ENTRY_POINTS"));
  }

  Set<JavaClass> getTypes() {
    return types;
  }

  /** Returns the signatures that name an engine type or a protobuf type. */
  Set<String> getLeaks() {
    return leaks;
  }

  static boolean isAccessible(HasModifiers element) {
    return !element.getModifiers().contains(SYNTHETIC)
        && (element.getModifiers().contains(PUBLIC) || element.getModifiers().contains(PROTECTED));
  }

  /** Returns the accessible members that {@code type} declares, or inherits within Tablelog. */
  static Stream<JavaMember> listMembers(JavaClass type) {
    return type.getAllMembers().stream()
        .filter(member -> !member.isAnnotatedWith("io.tablelog.client.internal.Internal"))
        .filter(PublicApi::isAccessible)
        .filter(
            member ->
                member.getOwner().equals(type)
                    || !(member instanceof JavaConstructor
                        || member.getModifiers().contains(STATIC)));
  }

  private void addType(JavaClass type, String origin) {
    if (!type.isPrimitive() && !IS_IN_API_PACKAGE.test(type)) {
      leaks.add(origin + " exposes " + type.getName());
      return;
    }
    if (!classes.contain(type.getName()) || !isAccessible(type) || !types.add(type)) {
      return;
    }
    for (JavaMember member : listMembers(type).toList()) {
      member.getAllInvolvedRawTypes().forEach(used -> addType(used, member.getFullName()));
      if (member instanceof JavaCodeUnit code) {
        code.getExceptionTypes().forEach(thrown -> addType(thrown, member.getFullName()));
      }
    }
    Stream.concat(type.getSuperclass().stream(), type.getInterfaces().stream())
        .flatMap(supertype -> supertype.getAllInvolvedRawTypes().stream())
        .forEach(supertype -> addType(supertype, type.getName()));
    // Callers catch the subclasses of an exception, and name the implementations beside an
    // interface.
    type.getSubclasses().stream()
        .filter(IS_IN_API_PACKAGE)
        .filter(
            subtype ->
                type.getName().endsWith("Exception")
                    || (type.isInterface()
                        && subtype.getPackageName().equals(type.getPackageName())))
        .forEach(subtype -> addType(subtype, type.getName()));
  }
}
