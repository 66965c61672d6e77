<?xml version="1.0" encoding="UTF-8"?>
<ruleset name="rangefence" xmlns="http://pmd.sourceforge.net/ruleset/2.0.0">
  <description>What Error Prone and the formatter leave: dead code, and methods too tangled to read.</description>
  <rule ref="category/java/bestpractices.xml/UnusedPrivateField"/>
  <rule ref="category/java/bestpractices.xml/UnusedLocalVariable"/>
  <rule ref="category/java/bestpractices.xml/AvoidPrintStackTrace"/>
  <rule ref="category/java/codestyle.xml/UnnecessaryModifier"/>
  <rule ref="category/java/codestyle.xml/UnnecessaryReturn"/>
  <rule ref="category/java/codestyle.xml/ControlStatementBraces"/>
  <rule ref="category/java/design.xml/SimplifyBooleanExpressions"/>
  <rule ref="category/java/errorprone.xml/ReturnFromFinallyBlock"/>
  <rule ref="category/java/errorprone.xml/UnconditionalIfStatement"/>
  <rule ref="category/java/multithreading.xml/DoubleCheckedLocking"/>
  <rule ref="category/java/design.xml/CognitiveComplexity">
    <properties>
      <property name="reportLevel" value="30"/>
    </properties>
  </rule>
  <rule name="ExpectedToFailNamesItsException" language="java"
      class="net.sourceforge.pmd.lang.rule.xpath.XPathRule"
      message="Name the exception in withExceptions, or a broken test passes for the known bug.">
    <priority>3</priority>
    <properties>
      <property name="xpath"
          value="//Annotation[@SimpleName = 'ExpectedToFail'][not(.//MemberValuePair[@Name = 'withExceptions']) or .//ClassType[@SimpleName = ('Throwable', 'Exception')]]"/>
    </properties>
  </rule>
</ruleset>
