import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Scanner;

/** Answers the commands of program.py. */
class Program {
    public static void main(String[] arguments) throws Exception {
        for (Scanner input = new Scanner(System.in); input.hasNextLine();) {
            String[] words = input.nextLine().split(" ");
            Path path = Path.of(words[1]);
            if (words[0].equals("read")) {
                System.out.println(Files.size(path) + " " + Files.readString(path));
            } else {
                Files.writeString(path, words[2]);
                System.out.println("ok");
            }
        }
    }
}
