# The build context is the unpacked server archive.
FROM eclipse-temurin:21-jre

COPY bin /opt/tablelog/bin
COPY lib /opt/tablelog/lib
ENV PATH=/opt/tablelog/bin:$PATH

# The first run writes the class data archive, which an unprivileged user could not.
RUN tablelog --version

USER 10001:10001
EXPOSE 7400 7401
ENTRYPOINT ["tablelog"]
