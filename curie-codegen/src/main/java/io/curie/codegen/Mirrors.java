package io.curie.codegen;

import java.util.List;
import java.util.stream.Stream;
import javax.lang.model.AnnotatedConstruct;
import javax.lang.model.element.AnnotationMirror;
import javax.lang.model.element.AnnotationValue;
import javax.lang.model.element.Element;
import javax.lang.model.element.Modifier;
import javax.lang.model.element.TypeElement;
import javax.lang.model.element.VariableElement;
import javax.lang.model.util.ElementFilter;

/** Queries of the compiler's model. Annotations go by name, since their module is built later. */
final class Mirrors {
  private Mirrors() {}

  static boolean hasAnnotation(AnnotatedConstruct construct, String name) {
    return findAnnotations(construct, name).findAny().isPresent();
  }

  /** Returns the explicit value of {@code attribute}, or the elements if it is an array. */
  static List<Object> listValues(AnnotatedConstruct construct, String name, String attribute) {
    return findAnnotations(construct, name)
        .flatMap(annotation -> annotation.getElementValues().entrySet().stream())
        .filter(entry -> entry.getKey().getSimpleName().contentEquals(attribute))
        .<Object>flatMap(
            entry ->
                entry.getValue().getValue() instanceof List<?> elements
                    ? elements.stream()
                    : Stream.of(entry.getValue()))
        .map(value -> ((AnnotationValue) value).getValue())
        .toList();
  }

  static boolean declaresMember(TypeElement type, String name) {
    return type.getEnclosedElements().stream()
        .anyMatch(member -> member.getSimpleName().contentEquals(name));
  }

  static List<VariableElement> listComponents(TypeElement record) {
    return ElementFilter.fieldsIn(record.getEnclosedElements()).stream()
        .filter(field -> !field.getModifiers().contains(Modifier.STATIC))
        .toList();
  }

  static Element getTopLevelType(Element element) {
    return element.getEnclosingElement() instanceof TypeElement outer
        ? getTopLevelType(outer)
        : element;
  }

  /** Returns {@code OuterInner} for {@code Outer.Inner}. */
  static String getFlatName(TypeElement type) {
    return (type.getEnclosingElement() instanceof TypeElement outer ? getFlatName(outer) : "")
        + type.getSimpleName();
  }

  private static Stream<? extends AnnotationMirror> findAnnotations(
      AnnotatedConstruct construct, String name) {
    return construct.getAnnotationMirrors().stream()
        .filter(each -> each.getAnnotationType().asElement().getSimpleName().contentEquals(name));
  }
}
