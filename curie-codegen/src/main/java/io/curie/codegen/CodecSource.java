package io.curie.codegen;

import static io.curie.codegen.Mirrors.declaresMember;
import static io.curie.codegen.Mirrors.getFlatName;
import static io.curie.codegen.Mirrors.getTopLevelType;
import static io.curie.codegen.Mirrors.hasAnnotation;
import static io.curie.codegen.Mirrors.listComponents;
import static io.curie.codegen.Mirrors.listValues;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Stream;
import javax.lang.model.element.Element;
import javax.lang.model.element.ElementKind;
import javax.lang.model.element.Modifier;
import javax.lang.model.element.TypeElement;
import javax.lang.model.element.VariableElement;
import javax.lang.model.type.DeclaredType;
import javax.lang.model.type.TypeMirror;
import javax.lang.model.util.ElementFilter;

/** Generates one codec class, in the format that {@code Encoded} documents. */
final class CodecSource {
  private final Element annotated;
  private final TypeElement root;
  private final Element codecPackage;
  private final List<Object> headerNames;
  private final Set<String> members = new LinkedHashSet<>();

  CodecSource(Element annotated) {
    this.annotated = annotated;
    if (annotated instanceof TypeElement type) {
      root = type;
      codecPackage = getTopLevelType(type).getEnclosingElement();
    } else {
      root = listTypes("base").findFirst().orElseThrow();
      codecPackage = annotated;
    }
    headerNames = listValues(annotated, "Encoded", "header");
  }

  String getName() {
    return codecPackage + "." + getFlatName(root) + "Codec";
  }

  String generateClass() {
    Format format = addType(root);
    return """
    package %s;

    import io.curie.protocol.ByteReader;
    import io.curie.protocol.ByteWriter;

    /** The binary form of {@link %4$s}. */
    @javax.annotation.processing.Generated("io.curie.codegen.CodecProcessor")
    %2$sfinal class %3$sCodec {
      private %3$sCodec() {}

      public static ByteWriter encode(%4$s value, ByteWriter writer) {
        %5$s;
        return writer;
      }

      public static %4$s decode(ByteReader reader) {
        return %6$s;
      }

    %7$s}
    """
        .formatted(
            codecPackage,
            root.getModifiers().contains(Modifier.PUBLIC) ? "public " : "",
            getFlatName(root),
            root,
            format.getWrite("value", "writer"),
            format.getRead("reader"),
            String.join("\n", members).indent(2));
  }

  private Format addType(TypeElement type) {
    return type.getKind() == ElementKind.RECORD ? addRecord(type, List.of()) : addUnion(type);
  }

  /** The caller encodes the components in {@code header}, and passes them to the decoder. */
  private Format addRecord(TypeElement type, List<VariableElement> header) {
    var writes = new StringBuilder();
    var reads = new StringJoiner(",\n    ", "return new " + type + "(\n    ", ");");
    header.forEach(component -> reads.add(component.getSimpleName()));
    List<VariableElement> components = listComponents(type);
    for (VariableElement component : components.subList(header.size(), components.size())) {
      Format format = getFormat(component.asType(), type);
      writes.append(format.getWrite("value." + component + "()", "writer")).append(";\n");
      reads.add(format.getRead("reader"));
    }
    return addMethods(type, header, writes.toString(), reads.toString());
  }

  private Format addUnion(TypeElement type) {
    List<TypeElement> variants = listVariants(type).distinct().toList();
    List<VariableElement> header =
        listComponents(variants.getFirst()).subList(0, headerNames.size());
    var writes = new StringBuilder();
    var reads = new StringBuilder();
    for (VariableElement component : header) {
      Format format = getFormat(component.asType(), type);
      writes.append(format.getWrite("value." + component + "()", "writer")).append(";\n");
      reads.append("var %s = %s;\n".formatted(component, format.getRead("reader")));
    }
    reads.append("int tag = reader.readByte();\nreturn switch (tag) {\n");
    for (TypeElement variant : variants) {
      List<Object> tags = listValues(variant, "Tag", "value");
      checkVariant(variant, tags);
      String constantName = variant.getSimpleName().toString().replaceAll("\\B([A-Z])", "_$1");
      members.add(
          "static final int %s_TAG = %s;\n"
              .formatted(constantName.toUpperCase(Locale.ROOT), tags.getFirst()));
      Format format = getVariantFormat(variant, header, tags.size() == 1 ? "" : ", tag");
      Object writtenTag = declaresMember(variant, "getTag") ? "variant.getTag()" : tags.getFirst();
      String writer = "writer.writeByte(" + writtenTag + ")";
      writes.append(
          "if (value instanceof %s variant) {\n  %s;\n} else "
              .formatted(variant, format.getWrite("variant", writer)));
      tags.forEach(tag -> reads.append("  case " + tag + " -> " + format.getRead("reader") + ";\n"));
    }
    writes.append("{\n  throw new IllegalArgumentException(value.getClass() + \" has no tag\");\n}");
    reads.append(
        "  default -> throw io.curie.protocol.MalformedDataException.unknownTag(\"%s\", tag);\n};"
            .formatted(type.getSimpleName()));
    return addMethods(type, List.of(), writes.toString(), reads.toString());
  }

  private Format getVariantFormat(TypeElement variant, List<VariableElement> header, String tagArgument) {
    return new Format(
        declaresMember(variant, "encodeFields") ? "$value.encodeFields($writer)" : addRecord(variant, header).writeTemplate(),
        declaresMember(variant, "decodeFields") ? variant + ".decodeFields($reader" + tagArgument + ")" : addRecord(variant, header).readTemplate());
  }

  private void checkVariant(TypeElement variant, List<Object> tags) {
    if (tags.isEmpty() || tags.stream().anyMatch(tag -> (int) tag >>> Byte.SIZE != 0)) {
      throw new IllegalArgumentException(variant + " needs a @Tag in [0, 255]");
    }
    Stream<Object> names = listComponents(variant).stream().map(Object::toString);
    if (!names.limit(headerNames.size()).toList().equals(headerNames)) {
      throw new IllegalArgumentException(variant + " does not start with " + headerNames);
    }
  }

  private Stream<TypeElement> listVariants(TypeElement type) {
    if (type.getKind() == ElementKind.RECORD) {
      return Stream.of(type);
    }
    Stream<TypeElement> subtypes =
        type.getModifiers().contains(Modifier.SEALED)
            ? type.getPermittedSubclasses().stream().map(CodecSource::toElement)
            : ElementFilter.typesIn(type.getEnclosedElements()).stream()
                .filter(nested -> nested.getInterfaces().contains(type.asType()));
    return Stream.concat(subtypes, type.equals(root) ? listTypes("subtypes") : Stream.empty())
        .flatMap(this::listVariants);
  }

  private Format addMethods(
      TypeElement type, List<VariableElement> header, String writes, String reads) {
    var parameters = new StringBuilder();
    var arguments = new StringBuilder();
    for (VariableElement component : header) {
      parameters.append(", ").append(component.asType()).append(' ').append(component);
      arguments.append(", ").append(component);
    }
    String name = getFlatName(type);
    members.add(
        """
        private static void write%1$s(%2$s value, ByteWriter writer) {
        %4$s}

        private static %2$s read%1$s(ByteReader reader%3$s) {
        %5$s}
        """
            .formatted(name, type, parameters, writes.indent(2), reads.indent(2)));
    return new Format(
        "write" + name + "($value, $writer)", "read" + name + "($reader" + arguments + ")");
  }

  private Format getFormat(TypeMirror type, TypeElement owner) {
    List<Object> codecs = listValues(type, "With", "value");
    if (!codecs.isEmpty()) {
      return Format.ofCodec(codecs.getFirst().toString());
    }
    Format format = getNonNullFormat(type, owner);
    return hasAnnotation(type, "Nullable")
        ? new Format(
            "$writer.writeNullable($value, " + format.getEncoder() + ")",
            "$reader.readBoolean() ? " + format.readTemplate() + " : null")
        : format;
  }

  private Format getNonNullFormat(TypeMirror type, TypeElement owner) {
    String name =
        type instanceof DeclaredType ? toElement(type).toString() : type.getKind().toString();
    boolean isFixed = hasAnnotation(type, "Fixed");
    boolean isSigned = hasAnnotation(type, "Signed");
    return switch (name) {
      case "BOOLEAN", "java.lang.Boolean" -> Format.ofPrimitive("Boolean");
      case "INT", "java.lang.Integer" -> {
        if (hasAnnotation(type, "Biased")) {
          yield new Format("$writer.writeVarInt($value + 1)", "$reader.readVarInt() - 1");
        }
        yield isSigned
            ? new Format("$writer.writeSignedVarLong($value)", "(int) $reader.readSignedVarLong()")
            : Format.ofPrimitive(isFixed ? "Int" : "VarInt");
      }
      case "LONG", "java.lang.Long" ->
          Format.ofPrimitive(isFixed ? "Long" : isSigned ? "SignedVarLong" : "VarLong");
      case "ARRAY" -> Format.ofPrimitive("Bytes");
      case "java.lang.String" -> Format.ofPrimitive("String");
      case "java.util.BitSet" -> Format.ofPrimitive("BitSet");
      case "java.util.List" -> getCollectionFormat("List", type, owner, "");
      case "java.util.Map" ->
          getCollectionFormat("Map", type, owner, "new java.util.LinkedHashMap<>(), ");
      case "java.util.SortedMap" ->
          getCollectionFormat("Map", type, owner, "new java.util.TreeMap<>(), ");
      default -> {
        if (!(type instanceof DeclaredType)) {
          throw new IllegalArgumentException(type + " in " + owner + " needs @With");
        }
        yield getDeclaredFormat(toElement(type), owner);
      }
    };
  }

  private Format getCollectionFormat(
      String suffix, TypeMirror type, TypeElement owner, String firstReadArgument) {
    var write = new StringJoiner(", ", "$writer.write" + suffix + "($value, ", ")");
    var read = new StringJoiner(", ", "$reader.read" + suffix + "(" + firstReadArgument, ")");
    for (TypeMirror argument : ((DeclaredType) type).getTypeArguments()) {
      Format format = getFormat(argument, owner);
      write.add(format.getEncoder());
      read.add(format.getDecoder());
    }
    return new Format(write.toString(), read.toString());
  }

  private Format getDeclaredFormat(TypeElement type, TypeElement owner) {
    String name = getFlatName(type);
    if (declaresMember(type, "decode")) {
      return new Format("$value.encode($writer)", type + ".decode($reader)");
    }
    if (type.getKind() == ElementKind.ENUM) {
      members.add("private static final %1$s[] all%2$s = %1$s.values();\n".formatted(type, name));
      return new Format("$writer.writeEnum($value)", "$reader.readEnum(all" + name + ")");
    }
    Element topLevelType = getTopLevelType(type);
    return topLevelType.equals(getTopLevelType(owner))
        ? addType(type)
        : Format.ofCodec(topLevelType.getEnclosingElement() + "." + name + "Codec");
  }

  private Stream<TypeElement> listTypes(String attribute) {
    return listValues(annotated, "Encoded", attribute).stream().map(CodecSource::toElement);
  }

  private static TypeElement toElement(Object type) {
    return (TypeElement) ((DeclaredType) type).asElement();
  }
}
