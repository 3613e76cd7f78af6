# Not tested with a container engine. The archive that it unpacks is: see tests/test_operations.py.
FROM eclipse-temurin:25-jdk AS build
RUN apt-get update && apt-get install -y --no-install-recommends curl procps unzip
WORKDIR /src
COPY . .
RUN mkdir /firth && tar -xzf "$(bin/release)" -C /firth --strip-components 1

FROM eclipse-temurin:25-jre
COPY --from=build /firth /opt/firth
RUN /opt/firth/bin/class-archive || echo "This JRE cannot make a class archive, so firth will start more slowly."
ENV PATH=/opt/firth/bin:$PATH
USER 10001
EXPOSE 8471 8472 8473
ENTRYPOINT ["firth"]
CMD ["serve"]
