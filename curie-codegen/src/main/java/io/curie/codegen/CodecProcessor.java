package io.curie.codegen;

import java.io.IOException;
import java.io.Writer;
import java.util.Set;
import javax.annotation.processing.AbstractProcessor;
import javax.annotation.processing.RoundEnvironment;
import javax.annotation.processing.SupportedAnnotationTypes;
import javax.lang.model.SourceVersion;
import javax.lang.model.element.Element;
import javax.lang.model.element.TypeElement;

/** Writes a {@link CodecSource} for each annotated element. */
@SupportedAnnotationTypes("io.curie.protocol.Encoded")
public final class CodecProcessor extends AbstractProcessor {
  @Override
  public SourceVersion getSupportedSourceVersion() {
    return SourceVersion.latestSupported();
  }

  @Override
  public boolean process(Set<? extends TypeElement> annotations, RoundEnvironment round) {
    for (TypeElement annotation : annotations) {
      for (Element element : round.getElementsAnnotatedWith(annotation)) {
        var source = new CodecSource(element);
        try (Writer file =
            processingEnv.getFiler().createSourceFile(source.getName(), element).openWriter()) {
          file.write(source.generateClass());
        } catch (IOException | IllegalArgumentException e) {
          processingEnv.getMessager().printError(e.toString(), element);
        }
      }
    }
    return false;
  }
}
