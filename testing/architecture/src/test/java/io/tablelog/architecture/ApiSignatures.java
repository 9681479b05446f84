package io.tablelog.architecture;

import static com.tngtech.archunit.core.domain.JavaModifier.ABSTRACT;
import static com.tngtech.archunit.core.domain.JavaModifier.FINAL;
import static com.tngtech.archunit.core.domain.JavaModifier.PROTECTED;
import static com.tngtech.archunit.core.domain.JavaModifier.STATIC;
import static java.util.stream.Collectors.joining;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaCodeUnit;
import com.tngtech.archunit.core.domain.JavaField;
import com.tngtech.archunit.core.domain.JavaMember;
import com.tngtech.archunit.core.domain.JavaType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Describes a type as lines on which a program may depend. A compatible addition only adds lines,
 * and an incompatible change removes or alters one.
 */
final class ApiSignatures {
  private ApiSignatures() {}

  static Stream<String> describeType(JavaClass type) {
    List<String> facts = new ArrayList<>(List.of(type.isInterface() ? "interface" : "class"));
    type.getAllClassesSelfIsAssignableTo().stream()
        .filter(supertype -> !supertype.equals(type) && !supertype.isEquivalentTo(Object.class))
        .filter(supertype -> !supertype.isFullyImported() || PublicApi.isAccessible(supertype))
        .forEach(supertype -> facts.add("is " + supertype.getName()));
    boolean isExtensible =
        type.isInterface()
            || (!type.getModifiers().contains(FINAL)
                && type.getConstructors().stream().anyMatch(PublicApi::isAccessible));
    if (isExtensible) {
      // A new abstract method breaks implementations, so all of them share one line.
      facts.add(
          PublicApi.listMembers(type)
              .filter(member -> member.getModifiers().contains(ABSTRACT))
              .map(JavaMember::getName)
              .sorted()
              .collect(joining(", ", "subtypes implement [", "]")));
    }
    PublicApi.listMembers(type).forEach(member -> facts.add(describeMember(member, isExtensible)));
    return facts.stream()
        .map(
            fact ->
                (type.getName() + ": " + fact).replaceAll("io\\.tablelog\\.|java\\.lang\\.", ""));
  }

  private static String describeMember(JavaMember member, boolean isExtensible) {
    String modifiers =
        (member.getModifiers().contains(PROTECTED) ? "protected " : "")
            + (member.getModifiers().contains(STATIC) ? "static " : "")
            + (isExtensible && member.getModifiers().contains(FINAL) ? "final " : "");
    if (member instanceof JavaCodeUnit code) {
      return "%s%s(%s) -> %s%s"
          .formatted(
              modifiers,
              code.getName(),
              joinNames(code.getParameterTypes()),
              code.getReturnType().getName(),
              code.getExceptionTypes().isEmpty()
                  ? ""
                  : " throws " + joinNames(code.getExceptionTypes()));
    }
    return modifiers + member.getName() + " -> " + ((JavaField) member).getType().getName();
  }

  private static String joinNames(List<? extends JavaType> types) {
    return types.stream().map(JavaType::getName).collect(joining(", "));
  }
}
