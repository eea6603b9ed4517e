package io.curie.codegen;

import static io.curie.codegen.Mirrors.declaresMember;
import static io.curie.codegen.Mirrors.getFlatName;
import static io.curie.codegen.Mirrors.getTopLevelType;
import static io.curie.codegen.Mirrors.hasAnnotation;
import static io.curie.codegen.Mirrors.listComponents;
import static io.curie.codegen.Mirrors.listValues;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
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
  private final Map<String, Integer> methodIds = new HashMap<>();

  CodecSource(Element annotated) {
    this.annotated = annotated;
    if (annotated instanceof TypeElement type) {
      root = type;
      codecPackage = Objects.requireNonNull(getTopLevelType(type).getEnclosingElement());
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
            format.getWrite("value"),
            format.read(),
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
    List<VariableElement> parameters = new ArrayList<>(header);
    List<VariableElement> components = listComponents(type);
    for (VariableElement component : components.subList(header.size(), components.size())) {
      if (hasAnnotation(component.asType(), "InTag")) {
        parameters.add(component);
        reads.add(component.getSimpleName());
        continue;
      }
      Format format = getFormat(component.asType(), type);
      writes.append(format.getWrite("value." + component + "()")).append(";\n");
      reads.add(format.read());
    }
    return addMethods(type.asType(), parameters, writes.toString(), reads.toString());
  }

  private Format addUnion(TypeElement type) {
    List<TypeElement> variants = listVariants(type).distinct().toList();
    List<VariableElement> header =
        listComponents(variants.getFirst()).subList(0, headerNames.size());
    var writes = new StringBuilder();
    var reads = new StringBuilder();
    for (VariableElement component : header) {
      Format format = getFormat(component.asType(), type);
      writes.append(format.getWrite("value." + component + "()")).append(";\n");
      reads.append("var %s = %s;\n".formatted(component, format.read()));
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
      String read = format.read() + ";";
      for (VariableElement flag : listTagFlags(variant)) {
        writtenTag = "variant.%s() ? %s : %s".formatted(flag, tags.getLast(), tags.getFirst());
        read = "{ boolean %s = tag == %s; yield %s }".formatted(flag, tags.getLast(), read);
      }
      writes.append(
          "if (value instanceof %s variant) {\n  writer.writeByte(%s);\n  %s;\n} else "
              .formatted(variant, writtenTag, format.getWrite("variant")));
      for (Object tag : tags) {
        reads.append("  case " + tag + " -> " + addVersionCheck(variant, tag, read) + "\n");
      }
    }
    writes.append(
        "{\n  throw new IllegalArgumentException(value.getClass() + \" has no tag\");\n}");
    reads.append(
        "  default -> throw io.curie.protocol.MalformedDataException.unknownTag(\"%s\", tag);\n};"
            .formatted(type.getSimpleName()));
    return addMethods(type.asType(), List.of(), writes.toString(), reads.toString());
  }

  /**
   * Returns the body {@code read} of a switch rule, after the check that {@code Since} asks for.
   */
  private static String addVersionCheck(TypeElement variant, Object tag, String read) {
    List<Object> versions = listValues(variant, "Since", "value");
    List<Object> newTags = listValues(variant, "Since", "tags");
    return versions.isEmpty() || (!newTags.isEmpty() && !newTags.contains(tag))
        ? read
        : "{ io.curie.protocol.FormatVersion.checkDecodable(%s); %s }"
            .formatted(versions.getFirst(), read.startsWith("{") ? read : "yield " + read);
  }

  private Format getVariantFormat(
      TypeElement variant, List<VariableElement> header, String tagArgument) {
    return new Format(
        declaresMember(variant, "encodeFields")
            ? "$value.encodeFields(writer)"
            : addRecord(variant, header).writeTemplate(),
        declaresMember(variant, "decodeFields")
            ? variant + ".decodeFields(reader" + tagArgument + ")"
            : addRecord(variant, header).read());
  }

  private void checkVariant(TypeElement variant, List<Object> tags) {
    if (tags.isEmpty() || tags.stream().anyMatch(tag -> (int) tag >>> Byte.SIZE != 0)) {
      throw new IllegalArgumentException(variant + " needs a @Tag in [0, 255]");
    }
    int flagCount = listTagFlags(variant).size();
    if (flagCount > 1 || (flagCount == 1 && tags.size() != 2)) {
      throw new IllegalArgumentException(variant + " needs two tags for its single @InTag");
    }
    Stream<Object> names = listComponents(variant).stream().map(Object::toString);
    if (!names.limit(headerNames.size()).toList().equals(headerNames)) {
      throw new IllegalArgumentException(variant + " does not start with " + headerNames);
    }
  }

  private static List<VariableElement> listTagFlags(TypeElement variant) {
    return listComponents(variant).stream()
        .filter(component -> hasAnnotation(component.asType(), "InTag"))
        .toList();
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
      TypeMirror type, List<VariableElement> header, String writes, String reads) {
    var parameters = new StringBuilder();
    var arguments = new StringBuilder();
    for (VariableElement component : header) {
      parameters.append(", ").append(component.asType()).append(' ').append(component);
      arguments.append(", ").append(component);
    }
    int id = methodIds.computeIfAbsent(type + reads, _ -> methodIds.size());
    String name = (type instanceof DeclaredType ? getFlatName(toElement(type)) : "Array") + id;
    members.add(
        """
        private static void write%1$s(%2$s value, ByteWriter writer) {
        %4$s}

        private static %2$s read%1$s(ByteReader reader%3$s) {
        %5$s}
        """
            .formatted(name, type, parameters, writes.indent(2), reads.indent(2)));
    return new Format(
        "write" + name + "($value, writer)", "read" + name + "(reader" + arguments + ")");
  }

  private Format getFormat(TypeMirror type, TypeElement owner) {
    List<Object> codecs = listValues(type, "With", "value");
    if (!codecs.isEmpty()) {
      return Format.ofCodec(codecs.getFirst().toString());
    }
    Format format = getNonNullFormat(type, owner);
    if (!hasAnnotation(type, "Nullable")) {
      return format;
    }
    return addMethods(
        type,
        List.of(),
        "writer.writeBoolean(value != null);\nif (value != null) {\n  %s;\n}"
            .formatted(format.getWrite("value")),
        "return reader.readBoolean() ? " + format.read() + " : null;");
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
          yield new Format("writer.writeVarInt($value + 1)", "reader.readVarInt() - 1");
        }
        yield isSigned
            ? new Format("writer.writeSignedVarLong($value)", "(int) reader.readSignedVarLong()")
            : Format.ofPrimitive(isFixed ? "Int" : "VarInt");
      }
      case "LONG", "java.lang.Long" ->
          Format.ofPrimitive(isFixed ? "Long" : isSigned ? "SignedVarLong" : "VarLong");
      case "ARRAY" -> Format.ofPrimitive("Bytes");
      case "java.lang.String" -> Format.ofPrimitive("String");
      case "java.util.BitSet" -> Format.ofPrimitive("BitSet");
      case "java.util.List" -> addList((DeclaredType) type, owner);
      case "java.util.Map" -> addMap((DeclaredType) type, owner, "LinkedHashMap");
      case "java.util.SortedMap" -> addMap((DeclaredType) type, owner, "TreeMap");
      default -> {
        if (!(type instanceof DeclaredType)) {
          throw new IllegalArgumentException(type + " in " + owner + " needs @With");
        }
        yield getDeclaredFormat(toElement(type), owner);
      }
    };
  }

  /** Each list type gets its own loops, so that the calls for its items are monomorphic. */
  private Format addList(DeclaredType type, TypeElement owner) {
    Format item = getFormat(type.getTypeArguments().getFirst(), owner);
    return addMethods(
        type,
        List.of(),
        """
        writer.writeVarInt(value.size());
        for (var item : value) {
          %s;
        }
        """
            .formatted(item.getWrite("item")),
        """
        int count = reader.readItemCount();
        %s items = new java.util.ArrayList<>(Math.min(count, 1024));
        for (int index = 0; index < count; index++) {
          items.add(%s);
        }
        return items;
        """
            .formatted(type, item.read()));
  }

  private Format addMap(DeclaredType type, TypeElement owner, String mapClass) {
    Format key = getFormat(type.getTypeArguments().getFirst(), owner);
    Format item = getFormat(type.getTypeArguments().getLast(), owner);
    return addMethods(
        type,
        List.of(),
        """
        writer.writeVarInt(value.size());
        for (var entry : value.entrySet()) {
          %s;
          %s;
        }
        """
            .formatted(key.getWrite("entry.getKey()"), item.getWrite("entry.getValue()")),
        """
        %s map = new java.util.%s<>();
        for (int remaining = reader.readCount(); remaining > 0; remaining--) {
          map.put(%s, %s);
        }
        return map;
        """
            .formatted(type, mapClass, key.read(), item.read()));
  }

  private Format getDeclaredFormat(TypeElement type, TypeElement owner) {
    String name = getFlatName(type);
    if (declaresMember(type, "decode")) {
      return new Format("$value.encode(writer)", type + ".decode(reader)");
    }
    if (type.getKind() == ElementKind.ENUM) {
      members.add("private static final %1$s[] all%2$s = %1$s.values();\n".formatted(type, name));
      return new Format("writer.writeEnum($value)", "reader.readEnum(all" + name + ")");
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
